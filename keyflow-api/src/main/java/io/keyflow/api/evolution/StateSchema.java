package io.keyflow.api.evolution;

import io.keyflow.api.codec.Schema;
import io.keyflow.api.state.ListStateDescriptor;
import io.keyflow.api.state.MapStateDescriptor;
import io.keyflow.api.state.SortedMapStateDescriptor;
import io.keyflow.api.state.StateDescriptor;
import io.keyflow.api.state.ValueStateDescriptor;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The stored form of one state, with every earlier form that its stored bytes can have.
 *
 * @param keySchema null unless the state is a map
 * @param valueSchema of the value, a list element or a map value
 * @param maxLength zero unless the state is a list
 * @param keyConversions element {@code n} converts a map key of version {@code n} to the next
 * @param valueConversions likewise for values. Their count is the version of {@code valueSchema}
 * @param isDropped whether a job has removed the state, whose remaining bytes are then ignored
 */
public record StateSchema(
    String name,
    Kind kind,
    @Nullable Schema keySchema,
    Schema valueSchema,
    int maxLength,
    List<Conversion> keyConversions,
    List<Conversion> valueConversions,
    boolean isDropped) {
  /** Checkpoints store these names. */
  public enum Kind {
    VALUE,
    LIST,
    MAP,
    SORTED_MAP
  }

  /**
   * A change of the binary form. A change that keeps all bytes valid is not recorded, so {@code to}
   * need not equal the {@code from} of the next conversion.
   */
  public record Conversion(Schema from, Schema to) {
    ConversionPlan createPlan() {
      return ConverterCompiler.FOR_STATE.compile(
          "stored state", RenamedFields.applyRenames(from, to), to);
    }
  }

  public StateSchema {
    keyConversions = List.copyOf(keyConversions);
    valueConversions = List.copyOf(valueConversions);
  }

  /** Creates the schema of a state that has never changed. */
  public StateSchema(
      String name, Kind kind, @Nullable Schema keySchema, Schema valueSchema, int maxLength) {
    this(name, kind, keySchema, valueSchema, maxLength, List.of(), List.of(), false);
  }

  public static StateSchema of(StateDescriptor descriptor) {
    return switch (descriptor) {
      case ValueStateDescriptor<?> value ->
          new StateSchema(value.name(), Kind.VALUE, null, value.codec().getSchema(), 0);
      case ListStateDescriptor<?> list ->
          new StateSchema(
              list.name(), Kind.LIST, null, list.elementCodec().getSchema(), list.maxLength());
      case MapStateDescriptor<?, ?> map ->
          new StateSchema(
              map.name(), Kind.MAP, map.keyCodec().getSchema(), map.valueCodec().getSchema(), 0);
      case SortedMapStateDescriptor<?, ?> map ->
          new StateSchema(
              map.name(),
              Kind.SORTED_MAP,
              map.keyCodec().getSchema(),
              map.valueCodec().getSchema(),
              0);
    };
  }

  /** Returns null unless the state is a map that stores its keys in a form of their own. */
  public @Nullable StoredKeyFormat createKeyFormat() {
    if (kind == Kind.SORTED_MAP) {
      return new SortKeyFormat(name, Objects.requireNonNull(keySchema));
    }
    return keyConversions.isEmpty() ? null : new MapKeyConverter(keyConversions);
  }

  /** Returns whether {@code other} has the same kind, types and length, whatever its history. */
  public boolean hasPresentForm(StateSchema other) {
    return kind == other.kind
        && Objects.equals(keySchema, other.keySchema)
        && valueSchema.equals(other.valueSchema)
        && maxLength == other.maxLength;
  }

  /**
   * Returns, for each earlier version of the values, the converter to the present one. Its result
   * is that of all conversions in turn, so it does not depend on when a value was last written.
   */
  public List<ValueConverter> createValueConverters() {
    List<ConversionPlan> plans = new ArrayList<>();
    for (Conversion conversion : valueConversions.reversed()) {
      ConversionPlan plan = conversion.createPlan();
      plans.add(plans.isEmpty() ? plan : ConversionPlan.compose(plan, plans.getLast()));
    }
    return List.copyOf(plans.reversed());
  }

  StateSchema withoutHistory() {
    return new StateSchema(name, kind, keySchema, valueSchema, maxLength);
  }

  /** Returns what remains of a dropped state: only what its records in blocks depend on. */
  StateSchema toDropped() {
    Schema bytes = Schema.of(Schema.Kind.BYTES);
    return new StateSchema(
        name, kind, keySchema == null ? null : bytes, bytes, maxLength, List.of(), List.of(), true);
  }

  /** Returns whether this state gives the bytes of {@code earlier} their meaning, or drops them. */
  boolean continues(StateSchema earlier) {
    return name.equals(earlier.name)
        && kind == earlier.kind
        && maxLength >= earlier.maxLength
        && (isDropped
            || (!earlier.isDropped
                && continuesValues(
                    valueSchema, valueConversions, earlier.valueSchema, earlier.valueConversions)
                && (keySchema == null
                    || earlier.keySchema == null
                    || continuesValues(
                        keySchema, keyConversions, earlier.keySchema, earlier.keyConversions))));
  }

  private static boolean continuesValues(
      Schema schema,
      List<Conversion> conversions,
      Schema earlierSchema,
      List<Conversion> earlierConversions) {
    int version = earlierConversions.size();
    if (conversions.size() < version
        || !conversions.subList(0, version).equals(earlierConversions)) {
      return false;
    }
    // Renames that later jobs no longer declare can hide that both have the same bytes.
    Schema later = conversions.size() == version ? schema : conversions.get(version).from();
    return BinaryForms.keepsBytes(earlierSchema, later)
        || (BinaryForms.hasSameStructure(earlierSchema, later)
            && !ConverterCompiler.isConvertible(earlierSchema, later));
  }
}
