package io.keyflow.avro;

import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.apache.avro.specific.SpecificRecordBase;

/** Has the members by which Avro uses a generated class. */
public final class GeneratedScan extends SpecificRecordBase {
  private static final long serialVersionUID = 1;

  public static final Schema SCHEMA$ =
      SchemaBuilder.record(GeneratedScan.class.getName())
          .fields()
          .requiredString("parcel")
          .endRecord();

  private String parcel = "";

  public GeneratedScan() {}

  @Override
  public Schema getSchema() {
    return SCHEMA$;
  }

  @Override
  public Object get(int index) {
    return parcel;
  }

  @Override
  public void put(int index, Object value) {
    parcel = value.toString();
  }
}
