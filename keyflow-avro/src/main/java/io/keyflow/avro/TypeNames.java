package io.keyflow.avro;

import static java.util.Objects.requireNonNull;

import io.keyflow.api.codec.JsonName;
import io.keyflow.api.codec.Omittable;
import io.keyflow.codec.ConvertedField;
import io.keyflow.codec.SealedType;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The class names that a codec's schema lacks. Optional types stand for their content.
 *
 * @param names the class's simple name and its {@link JsonName}
 * @param children in the order of the schema's children
 * @param isOmittable whether the type is the content of an {@link Omittable}
 */
record TypeNames(List<String> names, List<TypeNames> children, boolean isOmittable) {
  static final TypeNames EMPTY = new TypeNames(List.of(), List.of(), false);

  static TypeNames of(Type type, Map<Type, TypeNames> variables) {
    return switch (type) {
      case ParameterizedType generic ->
          resolveClass(
              (Class<?>) generic.getRawType(),
              resolveTypes(Stream.of(generic.getActualTypeArguments()), variables));
      case Class<?> rawType -> resolveClass(rawType, List.of());
      default -> variables.getOrDefault(type, EMPTY);
    };
  }

  static Type getWireType(RecordComponent component) {
    ConvertedField converted = ConvertedField.findConverter(component);
    return converted == null ? component.getGenericType() : converted.wireType().getType();
  }

  TypeNames getChild(int index) {
    return index < children.size() ? children.get(index) : EMPTY;
  }

  TypeNames getLastChild() {
    return children.isEmpty() ? EMPTY : children.getLast();
  }

  private static TypeNames resolveClass(Class<?> type, List<TypeNames> arguments) {
    if ((type == Optional.class || type == Omittable.class) && !arguments.isEmpty()) {
      TypeNames content = arguments.getFirst();
      return new TypeNames(content.names(), content.children(), type == Omittable.class);
    }
    Map<Type, TypeNames> variables = new HashMap<>();
    for (int index = 0; index < arguments.size(); index++) {
      variables.put(type.getTypeParameters()[index], arguments.get(index));
    }
    List<TypeNames> children = arguments;
    if (type.isRecord()) {
      children =
          resolveTypes(
              Stream.of(requireNonNull(type.getRecordComponents())).map(TypeNames::getWireType),
              variables);
    } else if (SealedType.isSupported(type)) {
      children = resolveTypes(SealedType.of(type).variants().stream(), variables);
    }
    JsonName name = type.getAnnotation(JsonName.class);
    return new TypeNames(
        name == null ? List.of(type.getSimpleName()) : List.of(type.getSimpleName(), name.value()),
        children,
        false);
  }

  private static List<TypeNames> resolveTypes(
      Stream<? extends Type> types, Map<Type, TypeNames> variables) {
    return types.map(type -> of(type, variables)).toList();
  }
}
