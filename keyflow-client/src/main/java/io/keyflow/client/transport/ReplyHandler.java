package io.keyflow.client.transport;

import io.keyflow.client.router.QueryTransport.FailureListener;
import java.util.function.Consumer;

/** Receives the outcome of one command. An error reply goes to {@code failureListener}. */
record ReplyHandler(Consumer<Reply> replyListener, FailureListener failureListener) {}
