package io.keyflow.examples;

/** One input record of the stock jobs: a delivery, or with a negative quantity a withdrawal. */
public record StockMovement(String itemId, String warehouseId, long quantity) {}
