package io.keyflow.worker;

import io.keyflow.protocol.control.WorkerDescriptor;
import io.keyflow.runtime.config.CheckpointConfig;
import io.keyflow.runtime.config.ClusterConfig;
import io.keyflow.runtime.config.LeaseConfig;
import io.keyflow.runtime.config.NodeConfig;
import io.keyflow.runtime.config.RecoveryConfig;
import io.keyflow.worker.dataflow.DataflowSettings;
import io.keyflow.worker.memory.OffloadSettings;
import io.keyflow.worker.shuffle.ShuffleConfig;
import io.keyflow.worker.task.FailureSettings;
import io.keyflow.worker.task.SourceConfig;

/** The configuration sections that a {@link Worker} reads. */
public record WorkerSettings(
    NodeConfig node,
    ClusterConfig cluster,
    LeaseConfig lease,
    CheckpointConfig checkpoint,
    RecoveryConfig recovery,
    WorkerConfig worker,
    ShuffleConfig shuffle,
    SourceConfig source) {
  WorkerDescriptor createDescriptor(long incarnation, int machineCoreCount) {
    WorkerDescriptor.Builder descriptor = WorkerDescriptor.newBuilder();
    if (!node.getClientAddress().equals(node.getAdvertisedAddress())) {
      descriptor.setClientHost(node.clientHost()).setClientPort(node.clientPort());
    }
    return descriptor
        .setIncarnation(incarnation)
        .setName(node.name())
        .setHost(node.advertisedHost())
        .setPort(node.port())
        .setMachine(worker.machine().isEmpty() ? node.advertisedHost() : worker.machine())
        .setMachineCoreCount(machineCoreCount)
        .setZone(node.zone())
        .setKeyedTaskCount(worker.keyedTaskCount())
        .setSourceTaskCount(worker.sourceTaskCount())
        .setStateCapacityBytes(worker.stateCapacity().bytes())
        .build();
  }

  DataflowSettings createDataflowSettings(long incarnation, String jobFingerprint) {
    return new DataflowSettings(
        incarnation,
        node.getListenAddress().getInternalEndpoint().port(),
        node.getListenAddress().getTransferEndpoint().port(),
        worker.keyedTaskCount(),
        worker.sourceTaskCount(),
        shuffle,
        source,
        new FailureSettings(
            worker.functionTimeout(), worker.heldEventsSize().bytes(), jobFingerprint),
        new OffloadSettings(
            worker.stateMemory().bytes(),
            checkpoint.backupCount(),
            worker.stateCapacity().bytes() > 0));
  }
}
