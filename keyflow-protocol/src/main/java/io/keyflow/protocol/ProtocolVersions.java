package io.keyflow.protocol;

/**
 * The versions of the wire protocol and the durable metadata formats that this build implements. It
 * also reads every earlier version of a durable format.
 */
public final class ProtocolVersions {
  /** {@code Hello.protocol_version}; covers control messages and shuffle frames. */
  public static final int WIRE_PROTOCOL = 4;

  /** {@code Manifest.format_version}; covers the objects that a manifest lists. */
  public static final int MANIFEST_FORMAT = 6;

  /** {@code ClusterMetadata.format_version}, and the version of a log entry. */
  public static final int METADATA_FORMAT = 6;

  private ProtocolVersions() {}
}
