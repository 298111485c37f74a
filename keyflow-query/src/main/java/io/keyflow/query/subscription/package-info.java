/**
 * Pushes a key's envelope to its subscribers after each change, independently of the protocol. The
 * entry point is {@link io.keyflow.query.subscription.SubscriptionRegistry}.
 */
@NullMarked
package io.keyflow.query.subscription;

import org.jspecify.annotations.NullMarked;
