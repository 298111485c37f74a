package io.keyflow.api.graph;

import io.keyflow.api.OutputTag;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * A value of a side output. A stage passes it to all its edges like an ordinary output, and each
 * edge's transform selects its own kind, so both kinds share one provisional output (K8).
 */
public record SideOutput(String tagName, Object value) {
  /** Separates the stage's name from the tag's in {@link InputOrigins#nodeNames}. */
  public static final String ORIGIN_SEPARATOR = "/";

  /** Returns the start of the transform of an edge that carries the values of {@code tag}. */
  @SuppressWarnings("unchecked") // KeyedContext.output requires a value of the tag's type.
  public static <I, T> Transform<I, T> selectValues(OutputTag<T> tag) {
    return new Selector<I, T>(
        tag.getName(),
        downstream ->
            event -> {
              if (event instanceof SideOutput output && output.tagName.equals(tag.getName())) {
                downstream.accept((T) output.checkType(tag.getType()));
              }
            });
  }

  /** Returns {@code edge}, changed to skip side outputs unless it carries one. */
  public static <I, T> Edge<I, T> restrictEdge(Edge<I, T> edge) {
    if (isSideEdge(edge)) {
      return edge;
    }
    return edge.withTransform(
        downstream -> {
          Consumer<I> consumer = edge.transform().bind(downstream);
          return event -> {
            if (!(event instanceof SideOutput)) {
              consumer.accept(event);
            }
          };
        });
  }

  public static boolean isSideEdge(Edge<?, ?> edge) {
    return edge.transform() instanceof Selector<?, ?>;
  }

  /** Returns the names of the side outputs of {@code stage} that lead to a stage or a sink. */
  public static Set<String> listConsumedTags(List<? extends Edge<?, ?>> edges) {
    return edges.stream()
        .filter(SideOutput::isSideEdge)
        .map(edge -> ((Selector<?, ?>) edge.transform()).tagName())
        .collect(Collectors.toSet());
  }

  /** A rejected record describes the value alone. */
  @Override
  public String toString() {
    return value.toString();
  }

  private Object checkType(Class<?> type) {
    if (!type.isInstance(value)) {
      throw new IllegalArgumentException(
          "A value of side output '%s' is a %s, expected a %s. Give each type its own tag name."
              .formatted(tagName, value.getClass().getName(), type.getName()));
    }
    return value;
  }

  private record Selector<I, T>(String tagName, Transform<I, T> transform)
      implements Transform<I, T> {
    @Override
    public Consumer<I> bind(Consumer<T> downstream) {
      return transform.bind(downstream);
    }

    @Override
    public <R> Transform<I, R> andThen(Transform<T, R> next) {
      return new Selector<>(tagName, transform.andThen(next));
    }
  }
}
