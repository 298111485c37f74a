package io.keyflow.tests.operations;

class Version4CompatibilityIT extends ReleaseCompatibilityIT {
  Version4CompatibilityIT() {
    super("0.2.1/084e2116");
  }
}
