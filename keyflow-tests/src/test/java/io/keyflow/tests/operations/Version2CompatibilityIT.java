package io.keyflow.tests.operations;

class Version2CompatibilityIT extends ReleaseCompatibilityIT {
  Version2CompatibilityIT() {
    super("0.1.0/c92d8e4");
  }
}
