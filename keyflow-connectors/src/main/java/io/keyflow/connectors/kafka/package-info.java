/** The Kafka source and sink. */
@NullMarked
package io.keyflow.connectors.kafka;

import org.jspecify.annotations.NullMarked;
