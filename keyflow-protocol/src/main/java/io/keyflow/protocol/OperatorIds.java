package io.keyflow.protocol;

/** Identifies the sources, stages and sinks of a job in reports, status, metrics and history. */
public final class OperatorIds {
  private OperatorIds() {}

  public static String getSourceId(String name) {
    return "source:" + name;
  }

  public static String getStageId(String name) {
    return "stage:" + name;
  }

  public static String getSinkId(String name) {
    return "sink:" + name;
  }
}
