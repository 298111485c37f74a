package peers;

import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.api.common.state.MapState;
import org.apache.flink.api.common.state.MapStateDescriptor;
import org.apache.flink.api.common.state.ValueState;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.common.typeutils.base.ByteSerializer;
import org.apache.flink.api.common.typeutils.base.array.BytePrimitiveArraySerializer;
import org.apache.flink.api.java.tuple.Tuple2;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.configuration.GlobalConfiguration;
import org.apache.flink.connector.kafka.source.KafkaSource;
import org.apache.flink.connector.kafka.source.reader.deserializer.KafkaRecordDeserializationSchema;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.KeyedProcessFunction;
import org.apache.flink.util.Collector;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** Submits the parcel job to a standalone session cluster. Argument: configuration directory. */
public final class FlinkJob {
  static final String JOB_ID = "00000000000000000000000000000001";

  static ValueStateDescriptor<byte[]> createSummaryDescriptor() {
    return new ValueStateDescriptor<>("summary", BytePrimitiveArraySerializer.INSTANCE);
  }

  static final class ScanDeserializer
      implements KafkaRecordDeserializationSchema<Tuple2<String, byte[]>> {
    private final Tuple2<String, byte[]> reusedTuple =
        new Tuple2<>(null, new byte[Parcels.SCAN_BYTES]);

    @Override
    public void deserialize(
        ConsumerRecord<byte[], byte[]> record, Collector<Tuple2<String, byte[]>> output) {
      java.util.Arrays.fill(reusedTuple.f1, (byte) 0);
      reusedTuple.f0 = Parcels.parseScan(record.value(), reusedTuple.f1);
      output.collect(reusedTuple);
    }

    @Override
    public TypeInformation<Tuple2<String, byte[]>> getProducedType() {
      return Types.TUPLE(Types.STRING, Types.PRIMITIVE_ARRAY(Types.BYTE));
    }
  }

  /**
   * History is one array updated in place on the heap backend, and one map entry per scan on
   * RocksDB.
   */
  static final class ParcelFunction
      extends KeyedProcessFunction<String, Tuple2<String, byte[]>, Void> {
    private final boolean usesRocksDb;
    private transient ValueState<byte[]> summaryState;
    private transient ValueState<byte[]> historyArray;
    private transient MapState<Byte, byte[]> historyMap;

    ParcelFunction(boolean usesRocksDb) {
      this.usesRocksDb = usesRocksDb;
    }

    @Override
    public void open(OpenContext context) {
      var summaryDescriptor = createSummaryDescriptor();
      summaryDescriptor.setQueryable("summary");
      summaryState = getRuntimeContext().getState(summaryDescriptor);
      if (usesRocksDb) {
        historyMap =
            getRuntimeContext()
                .getMapState(
                    new MapStateDescriptor<>(
                        "history", ByteSerializer.INSTANCE, BytePrimitiveArraySerializer.INSTANCE));
      } else {
        historyArray =
            getRuntimeContext()
                .getState(
                    new ValueStateDescriptor<>("history", BytePrimitiveArraySerializer.INSTANCE));
      }
    }

    @Override
    public void processElement(
        Tuple2<String, byte[]> element, Context context, Collector<Void> output) throws Exception {
      byte[] scan = element.f1;
      byte[] previous = summaryState.value();
      byte[] summary = Parcels.updateSummary(previous, scan);
      summaryState.update(summary);
      int historyIndex = Parcels.getHistoryIndex(summary);
      if (usesRocksDb) {
        if (previous == null) {
          byte[] history = Parcels.preloadHistory(scan);
          for (int i = 1; i < Parcels.HISTORY_LENGTH; i++) {
            historyMap.put(
                (byte) i,
                java.util.Arrays.copyOfRange(
                    history, i * Parcels.SCAN_BYTES, (i + 1) * Parcels.SCAN_BYTES));
          }
        }
        historyMap.put((byte) historyIndex, scan);
      } else {
        byte[] history = previous == null ? Parcels.preloadHistory(scan) : historyArray.value();
        System.arraycopy(scan, 0, history, historyIndex * Parcels.SCAN_BYTES, Parcels.SCAN_BYTES);
        historyArray.update(history);
      }
      ProgressCounter.APPLIED_SCANS.increment();
    }
  }

  public static void main(String[] args) throws Exception {
    Configuration configuration = GlobalConfiguration.loadConfiguration(args[0]);
    configuration.setString("execution.target", "remote");
    configuration.setString("$internal.pipeline.job-id", JOB_ID);
    var environment = new StreamExecutionEnvironment(configuration);
    var source =
        KafkaSource.<Tuple2<String, byte[]>>builder()
            .setBootstrapServers(Parcels.BOOTSTRAP_SERVERS)
            .setTopics(Parcels.TOPIC)
            .setGroupId("flink")
            .setProperty("enable.metrics.push", "false")
            .setProperty("max.poll.records", "2000")
            .setDeserializer(new ScanDeserializer())
            .build();
    environment
        .fromSource(source, WatermarkStrategy.noWatermarks(), "scans")
        .keyBy(element -> element.f0, Types.STRING)
        .process(
            new ParcelFunction(configuration.getString("state.backend.type", "").equals("rocksdb")))
        .uid("parcels");
    environment.executeAsync("parcels");
    System.exit(0);
  }
}
