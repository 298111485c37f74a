package io.keyflow.tests.operations;

class Version1CompatibilityIT extends ReleaseCompatibilityIT {
  Version1CompatibilityIT() {
    super("0.1.0/4909ef5");
  }
}
