package io.keyflow.protocol;

/**
 * The versions of the wire protocol and the durable metadata formats that this build implements.
 */
public final class ProtocolVersions {
  /** {@code Hello.protocol_version}; covers control messages and shuffle frames. */
  public static final int WIRE_PROTOCOL = 1;

  /** {@code Manifest.format_version}. */
  public static final int MANIFEST_FORMAT = 1;

  /** {@code ClusterMetadata.format_version}. */
  public static final int METADATA_FORMAT = 1;

  private ProtocolVersions() {}
}
