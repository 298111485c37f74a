package io.keyflow.bench.workload;

/** Counter-based pseudorandom numbers: any value can be computed without its predecessors. */
public final class RandomBits {
  private static final long GOLDEN_GAMMA = 0x9E3779B97F4A7C15L;

  private RandomBits() {}

  /** Returns element {@code index} of the SplitMix64 sequence of {@code seed}. */
  public static long getBits(long seed, long index) {
    return mixBits(seed + (index + 1) * GOLDEN_GAMMA);
  }

  public static long mixBits(long bits) {
    long mixed = (bits ^ (bits >>> 30)) * 0xBF58476D1CE4E5B9L;
    mixed = (mixed ^ (mixed >>> 27)) * 0x94D049BB133111EBL;
    return mixed ^ (mixed >>> 31);
  }

  /** Maps the high bits of {@code bits} to 0..{@code count}-1. */
  static int selectIndex(long bits, int count) {
    return (int) Math.unsignedMultiplyHigh(bits, count);
  }
}
