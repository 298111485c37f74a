package io.keyflow.api.state;

/**
 * Declares one named state of a keyed stage. Descriptors are immutable constants; functions must
 * pass the instance that the stage declared. The name identifies the state across job upgrades.
 */
public sealed interface StateDescriptor
    permits ValueStateDescriptor,
        ListStateDescriptor,
        MapStateDescriptor,
        SortedMapStateDescriptor {
  String name();
}
