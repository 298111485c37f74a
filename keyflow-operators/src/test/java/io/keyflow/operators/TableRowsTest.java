package io.keyflow.operators;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.api.connector.RecordAttributes;
import io.keyflow.api.format.Formats;
import io.keyflow.api.graph.TableNode;
import org.junit.jupiter.api.Test;

class TableRowsTest {
  @Test
  void appliesARecordWhoseHeaderNameIsNotUtf8() {
    var rows = new TableRows<>(new TableNode<>("table", Formats.text(), Formats.text()));
    RecordAttributes attributes =
        visitor -> {
          visitor.onKey(new byte[] {'k'}, 0, 1);
          visitor.onHeader(new byte[] {-1}, 0, 1, null, 0, 0);
        };

    assertThat(rows.applyRecord("0", 0, 0, new byte[] {'v'}, attributes, null)).isNull();
    assertThat(rows.get("k")).isEqualTo("v");
  }
}
