package io.keyflow.codec;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import java.lang.reflect.RecordComponent;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.Stream;

/**
 * The records that have a Jackson creator, which a job ignores, and a codec in this process. A
 * worker runs one job, and lists them so that the Java client ignores their creators too.
 * Thread-safe.
 */
public final class JobRecords {
  private static final Set<String> SIGNATURES = new ConcurrentSkipListSet<>();

  private JobRecords() {}

  /** Called when the codec of the record {@code type} is derived. */
  public static void registerRecord(Class<?> type) {
    if (CreatorParameters.hasCreator(type)) {
      SIGNATURES.add(formatSignature(type));
    }
  }

  public static List<String> listSignatures() {
    return List.copyOf(SIGNATURES);
  }

  /**
   * Returns text without spaces, such as {@code com.example.Parcel(id,weight)}. The components
   * distinguish another version of the class, whose creator may convert the job's form.
   */
  public static String formatSignature(Class<?> type) {
    return Stream.of(requireNonNull(type.getRecordComponents()))
        .map(RecordComponent::getName)
        .collect(joining(",", type.getName() + "(", ")"));
  }
}
