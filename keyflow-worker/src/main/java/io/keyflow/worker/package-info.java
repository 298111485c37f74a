/**
 * The worker process. {@link io.keyflow.worker.Worker} assembles its deterministic logic, and
 * {@link io.keyflow.worker.WorkerNode} adds the query server and the process lock.
 */
@NullMarked
package io.keyflow.worker;

import org.jspecify.annotations.NullMarked;
