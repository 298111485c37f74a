package io.keyflow.worker.task;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.keyflow.api.EventStream;
import io.keyflow.api.JobBuilder;
import io.keyflow.api.Stage;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.graph.Edge;
import io.keyflow.api.graph.JobGraph;
import io.keyflow.api.graph.KeyedEdge;
import io.keyflow.api.graph.StageNode;
import io.keyflow.testsupport.ExpectedFailure;
import java.util.List;
import org.junit.jupiter.api.Test;

/** J4. */
class StageOrderTest {
  private final JobGraph graph =
      JobBuilder.buildGraph(
          job -> {
            EventStream<String> input = job.readJson("input", String.class);
            var _ = addStage(addStage(input, "first"), "second");
            var _ = addStage(input, "other");
          });

  @Test
  void keepsEachEdgeAtItsStage() {
    JobGraph sorted = StageOrder.sortStages(graph, List.of("other", "first", "second"));

    assertThat(sorted.stages()).map(StageNode::name).containsExactly("other", "first", "second");
    assertThat(listTargets(sorted.sources().getFirst().outputs())).containsExactly(1, 0);
    assertThat(listTargets(sorted.stages().get(1).outputs())).containsExactly(2);
  }

  @Test
  void refusesOtherStagesAndAnEdgeAgainstTheLoggedOrder() {
    for (List<String> names :
        List.of(List.of("first", "second"), List.of("second", "first", "other"))) {
      assertThatIllegalArgumentException()
          .isThrownBy(() -> StageOrder.sortStages(graph, names))
          .withMessageContaining("differs between processes");
    }
  }

  @Test
  @ExpectedFailure(bug = "default-view-order", message = "the default view")
  void selectsOneDefaultViewForEveryOrderOfAStagesViews() {
    assertThat(findDefaultView(List.of("b", "a")))
        .as("the default view")
        .isEqualTo(findDefaultView(List.of("a", "b")));
  }

  private static String findDefaultView(List<String> viewNames) {
    JobGraph declared =
        JobBuilder.buildGraph(
            job -> {
              Stage<String> stage = addStage(job.readJson("input", String.class), "first");
              viewNames.forEach(name -> stage.withView(name, Codecs.STRING, _ -> name));
            });
    return StageOrder.sortStages(declared, List.of("first")).getViewNames().getFirst();
  }

  private static Stage<String> addStage(EventStream<String> input, String name) {
    return input
        .keyBy(String.class, text -> text)
        .<String>process(name, (text, context) -> context.emit(text));
  }

  private static List<Integer> listTargets(List<? extends Edge<?, ?>> edges) {
    return edges.stream().map(edge -> ((KeyedEdge<?, ?>) edge).stageIndex()).toList();
  }
}
