package io.keyflow.bench.chaos;

import io.keyflow.api.Job;
import io.keyflow.api.JobBuilder;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.function.KeyedContext;
import io.keyflow.api.function.KeyedFunction;
import io.keyflow.api.state.MapStateDescriptor;
import io.keyflow.api.state.StateReader;
import io.keyflow.api.state.ValueStateDescriptor;
import io.keyflow.api.time.TimeDomain;
import io.keyflow.cli.Installation;
import java.net.MalformedURLException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.concurrent.locks.LockSupport;

/**
 * The parcel job, and beside it a source, a stage and a sink whose code fails on command. The stage
 * counts each key's commands. A command's fault is active while its flag file exists, so it affects
 * whichever worker processes the command, and all workers see it end.
 */
public final class ChaosJob implements Job {
  static final String COMMAND_TOPIC = "chaos-commands";
  static final String OUTPUT_TOPIC = "chaos-output";
  static final String COUNT_VIEW = "command-count";
  static final String STALLED_VIEW = "stalled";
  static final String OVERSIZED_VIEW = "oversized";
  static final int OUTPUT_BYTES = 16 << 10;
  static final Duration SOURCE_DELAY = Duration.ofMillis(2);

  private static final String PARCEL_JOB_CLASS = "io.keyflow.examples.ParcelTrackingJob";
  private static final int OVERSIZED_VIEW_KIBIBYTES = 640 << 10;

  /** A key with this many map entries cannot become cold, so it fills the memory. */
  private static final int BALLAST_ENTRY_COUNT = 4100;

  private static final Duration FLAG_POLL_INTERVAL = Duration.ofMillis(100);
  private static final ValueStateDescriptor<Long> COUNT =
      new ValueStateDescriptor<>("count", Codecs.LONG);
  private static final ValueStateDescriptor<String> FLAG_FILE =
      new ValueStateDescriptor<>("flag-file", Codecs.STRING);
  private static final MapStateDescriptor<Integer, String> BALLAST =
      new MapStateDescriptor<>("ballast", Codecs.INT, Codecs.STRING);

  /** What a command does besides being counted. */
  public enum Action {
    NONE,
    THROW_IN_SOURCE,
    HANG_IN_SOURCE,
    DELAY_IN_SOURCE,
    THROW_IN_STAGE,
    HANG_IN_STAGE,
    ALLOCATE_IN_STAGE,
    STALL_VIEW,
    /** Adds state, which a timer removes when the fault has ended. */
    ADD_BALLAST,
    /** Emits an incompressible record, whether or not the fault is active. */
    EMIT_OUTPUT
  }

  /** One input record. */
  public record Command(String key, Action action, String flagFile) {
    boolean isActive(Action expectedAction) {
      return action == expectedAction && Files.exists(Path.of(flagFile));
    }
  }

  /** One output record. */
  public record Output(String key, String payload) {}

  @Override
  public void define(JobBuilder job) {
    loadParcelJob().define(job);
    job.readJson(COMMAND_TOPIC, Command.class)
        .map(ChaosJob::applySourceFault)
        .keyBy(Command.class, Command::key)
        .process("commands", new CommandFunction())
        .withState(COUNT, FLAG_FILE, BALLAST)
        .withView(COUNT_VIEW, COUNT)
        .withView(STALLED_VIEW, Codecs.LONG, ChaosJob::stallView)
        .withView(OVERSIZED_VIEW, Codecs.listOf(Codecs.STRING), _ -> createOversizedValue())
        .writeJson(OUTPUT_TOPIC, Output.class, Output::key);
  }

  /**
   * The examples are not on a node's class path. The loader stays open, as that of any job does.
   */
  private static Job loadParcelJob() {
    try {
      var classLoader =
          new URLClassLoader(
              new URL[] {Installation.getExamplesJar().toUri().toURL()},
              Job.class.getClassLoader());
      return classLoader
          .loadClass(PARCEL_JOB_CLASS)
          .asSubclass(Job.class)
          .getConstructor()
          .newInstance();
    } catch (MalformedURLException | ReflectiveOperationException exception) {
      throw new IllegalStateException("Cannot load " + PARCEL_JOB_CLASS, exception);
    }
  }

  private static Command applySourceFault(Command command) {
    if (command.isActive(Action.THROW_IN_SOURCE)) {
      throw new IllegalStateException("Injected failure of a stateless function");
    } else if (command.isActive(Action.HANG_IN_SOURCE)) {
      blockWhileExists(command.flagFile());
    } else if (command.isActive(Action.DELAY_IN_SOURCE)) {
      LockSupport.parkNanos(SOURCE_DELAY.toNanos());
    }
    return command;
  }

  private static long stallView(StateReader state) {
    String flagFile = state.get(FLAG_FILE).get();
    if (flagFile != null) {
      blockWhileExists(flagFile);
    }
    return 0;
  }

  private static List<String> createOversizedValue() {
    return Collections.nCopies(OVERSIZED_VIEW_KIBIBYTES, "x".repeat(1024));
  }

  /** Ignores interrupts, as an endless loop does. */
  private static void blockWhileExists(String flagFile) {
    while (Files.exists(Path.of(flagFile))) {
      var _ = Thread.interrupted();
      LockSupport.parkNanos(FLAG_POLL_INTERVAL.toNanos());
    }
  }

  private static final class CommandFunction implements KeyedFunction<Command, Output> {
    @Override
    public void processEvent(Command command, KeyedContext<Output> context) {
      // This write precedes the failure, so a missing undo shows as a count that is too high.
      context.get(COUNT).set(context.get(COUNT).getOrDefault(0L) + 1);
      if (command.isActive(Action.THROW_IN_STAGE)) {
        throw new IllegalStateException("Injected failure of a keyed function");
      } else if (command.isActive(Action.HANG_IN_STAGE)) {
        blockWhileExists(command.flagFile());
      } else if (command.isActive(Action.ALLOCATE_IN_STAGE)) {
        context.get(FLAG_FILE).set(Arrays.toString(new long[Integer.MAX_VALUE / 2]));
      } else if (command.isActive(Action.STALL_VIEW)) {
        context.get(FLAG_FILE).set(command.flagFile());
      } else if (command.isActive(Action.ADD_BALLAST)) {
        context.get(FLAG_FILE).set(command.flagFile());
        for (int index = 0; index < BALLAST_ENTRY_COUNT; index++) {
          context.get(BALLAST).put(index, "x");
        }
        registerPollTimer(context);
      } else if (command.action() == Action.EMIT_OUTPUT) {
        byte[] payload = new byte[OUTPUT_BYTES];
        new Random(command.key().hashCode()).nextBytes(payload);
        context.emit(new Output(command.key(), HexFormat.of().formatHex(payload)));
      }
    }

    @Override
    public void onTimer(TimeDomain domain, long timestamp, KeyedContext<Output> context) {
      String flagFile = context.get(FLAG_FILE).get();
      if (flagFile != null && Files.exists(Path.of(flagFile))) {
        registerPollTimer(context);
      } else {
        context.get(BALLAST).clear();
      }
    }

    private static void registerPollTimer(KeyedContext<Output> context) {
      context.registerTimer(TimeDomain.PROCESSING_TIME, context.getProcessingTime() + 1000);
    }
  }
}
