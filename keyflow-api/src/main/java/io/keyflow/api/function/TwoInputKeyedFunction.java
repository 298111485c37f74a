package io.keyflow.api.function;

/** Processes two streams that share keys and state. The order between the inputs is unspecified. */
public interface TwoInputKeyedFunction<A, B, O> extends TimerFunction<O> {
  void processFirst(A event, KeyedContext<O> context);

  void processSecond(B event, KeyedContext<O> context);
}
