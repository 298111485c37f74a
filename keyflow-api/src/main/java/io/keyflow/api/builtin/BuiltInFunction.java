package io.keyflow.api.builtin;

import io.keyflow.api.OutputTag;
import io.keyflow.api.graph.InputOrigins;
import io.keyflow.api.graph.PartialRejection;
import io.keyflow.api.state.StateDescriptor;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The function of a window or join stage, which has its own states and late policy. */
public interface BuiltInFunction extends PartialRejection {
  /**
   * Returns the states. Their names contain each value on which their contents depend, so that an
   * upgrade that changes one is refused.
   */
  List<StateDescriptor> getStates();

  /** Returns whether each input needs a source with event time. */
  boolean requiresEventTime();

  /**
   * Called when the job is defined, and its sources are final.
   *
   * @param lateTag the side output of the input's late events, if any
   */
  void connectInput(int inputIndex, InputOrigins origins, @Nullable OutputTag<?> lateTag);
}
