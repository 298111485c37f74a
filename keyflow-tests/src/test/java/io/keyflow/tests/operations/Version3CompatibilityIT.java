package io.keyflow.tests.operations;

class Version3CompatibilityIT extends ReleaseCompatibilityIT {
  Version3CompatibilityIT() {
    super("0.2.0/472c5287");
  }
}
