package dev.magpie.archive;

import com.fasterxml.jackson.core.type.TypeReference;
import com.google.common.io.ByteSource;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Labels;
import java.io.IOException;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.ColumnReader;
import org.apache.parquet.column.impl.ColumnReaderImpl;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.io.api.PrimitiveConverter;
import org.jspecify.annotations.Nullable;

/**
 * Reads an {@link EventFile} row by row, with one page of each column in memory. The library's
 * decoders do that, and none of the code that wrote the pages.
 */
final class EventRows {
  private static final String LABEL = "label_";

  private final ByteSource file;
  private final List<String> keys;
  private final List<ColumnDescriptor> schema;
  private final Iterator<RowGroup> rowGroups;
  private final ColumnReader[] columns;
  private long rowsLeft;

  /** This and {@link #next} throw an unchecked exception for bytes that are no such file. */
  EventRows(ByteSource file) throws IOException {
    this.file = file;
    FileMetaData footer = EventFile.footerOf(file);
    List<String> names = footer.getSchema().stream().skip(1).map(SchemaElement::getName).toList();
    keys =
        names.stream()
            .filter(name -> name.startsWith(LABEL))
            .map(name -> name.substring(LABEL.length()))
            .toList();
    schema = EventColumns.schemaOf(keys).getColumns();
    if (!names.equals(schema.stream().map(column -> column.getPath()[0]).toList())) {
      throw new IllegalArgumentException("it has the columns " + names);
    }
    rowGroups = footer.getRow_groups().iterator();
    columns = new ColumnReader[schema.size()];
  }

  /** Null at the end. */
  @Nullable Row next() throws IOException {
    while (rowsLeft == 0 && rowGroups.hasNext()) {
      open(rowGroups.next());
    }
    if (rowsLeft == 0) {
      return null;
    }
    rowsLeft--;
    // In the order of the schema.
    long timeMs = columns[0].getLong();
    String source = textAt(1);
    String merchant = textAt(2);
    String region = textAt(3);
    long latencyUs = columns[4].getLong();
    long window = columns[5].getLong();
    boolean failed = columns[6].getBoolean();
    boolean sampled = columns[7].getBoolean();
    Long amount = isSet(8) ? columns[8].getLong() : null;
    String unit = isSet(9) ? textAt(9) : "";
    Labels labels = labelsFrom(10);
    for (ColumnReader column : columns) {
      column.consume();
    }
    return new Row(
        window,
        source,
        new Event(timeMs, merchant, region, latencyUs, failed, labels, amount, unit),
        sampled);
  }

  private void open(RowGroup group) throws IOException {
    rowsLeft = group.getNum_rows();
    for (int i = 0; i < columns.length; i++) {
      ChunkPages pages = new ChunkPages(file, schema.get(i), group.getColumns().get(i).meta_data);
      if (pages.getTotalValueCount() != rowsLeft) {
        throw new IllegalArgumentException("its columns differ in length");
      }
      columns[i] = new ColumnReaderImpl(schema.get(i), pages, new PrimitiveConverter() {}, null);
    }
  }

  private Labels labelsFrom(int first) throws IOException {
    Map<String, String> labels = new HashMap<>();
    for (int i = 0; i < keys.size(); i++) {
      if (isSet(first + i)) {
        labels.put(keys.get(i), textAt(first + i));
      }
    }
    if (isSet(first + keys.size())) {
      String others = textAt(first + keys.size());
      labels.putAll(
          Objects.requireNonNull(
              Json.MAPPER.readValue(others, new TypeReference<Map<String, String>>() {})));
    }
    return labels.isEmpty() ? Labels.NONE : Labels.of(labels);
  }

  private boolean isSet(int column) {
    return columns[column].getCurrentDefinitionLevel() > 0;
  }

  private String textAt(int column) {
    return columns[column].getBinary().toStringUsingUTF8();
  }
}
