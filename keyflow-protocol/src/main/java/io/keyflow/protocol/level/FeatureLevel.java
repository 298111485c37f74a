package io.keyflow.protocol.level;

/**
 * The formats that every node writes while the cluster has this level, even if it knows later ones.
 *
 * @param metadataFormat the version of log entries and of {@code ClusterMetadata}
 * @param manifestFormat the version of manifests, which covers the objects that they list
 */
public record FeatureLevel(int number, int metadataFormat, int manifestFormat) {}
