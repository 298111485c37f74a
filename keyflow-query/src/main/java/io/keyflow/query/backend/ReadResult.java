package io.keyflow.query.backend;

/** Reusable output parameter of {@link BackendReader#read}. Confined to one event loop. */
public final class ReadResult {
  private static final byte[] JSON_NULL = {'n', 'u', 'l', 'l'};

  private long attempt;
  private long version;
  private long lagMillis;
  private boolean present;
  private boolean hasTableLookup;
  private byte[] json = JSON_NULL;
  private int jsonLength;

  /**
   * Records the value of a key.
   *
   * @param json the value in its first {@code jsonLength} bytes. It is not copied, and must stay
   *     unchanged until the reader's next call
   */
  public void setValue(long attempt, long version, long lagMillis, byte[] json, int jsonLength) {
    this.attempt = attempt;
    this.version = version;
    this.lagMillis = lagMillis;
    this.json = json;
    this.jsonLength = jsonLength;
    this.present = true;
  }

  /** Records that the key has no value in the view. */
  public void setAbsent(long attempt, long version, long lagMillis) {
    setValue(attempt, version, lagMillis, JSON_NULL, JSON_NULL.length);
    present = false;
  }

  public void setTableLookup(boolean hasTableLookup) {
    this.hasTableLookup = hasTableLookup;
  }

  /** Returns whether the view has looked up a reference table. */
  public boolean hasTableLookup() {
    return hasTableLookup;
  }

  public long getAttempt() {
    return attempt;
  }

  public long getVersion() {
    return version;
  }

  public long getLagMillis() {
    return lagMillis;
  }

  public boolean isPresent() {
    return present;
  }

  public byte[] getJson() {
    return json;
  }

  public int getJsonLength() {
    return jsonLength;
  }
}
