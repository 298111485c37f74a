package io.keyflow.query.backend;

import io.keyflow.routing.LocationTable;

/** A location table and its attempt. A handoff raises the table's epoch, but not the attempt. */
public record AttemptLocations(long attempt, LocationTable table) {}
