package io.keyflow.tests.operations;

class Version5CompatibilityIT extends ReleaseCompatibilityIT {
  Version5CompatibilityIT() {
    super("0.3.0/ed64f5b8");
  }
}
