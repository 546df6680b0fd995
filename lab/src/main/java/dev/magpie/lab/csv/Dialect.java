package dev.magpie.lab.csv;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.CsvRecordHandler;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import de.siegmar.fastcsv.reader.FieldModifier;
import dev.magpie.protocol.Names;
import java.io.Reader;
import java.io.StringReader;
import java.util.List;
import java.util.stream.Stream;

/** How a file separates and quotes its fields. Spaces around a field count only within quotes. */
record Dialect(char separator, char quote) {
  static final List<Dialect> ALL =
      Stream.of(',', ';', '\t', '|').map(separator -> new Dialect(separator, '"')).toList();

  private static final FieldModifier UNPAD =
      new FieldModifier() {
        @Override
        public String modify(long line, int index, boolean quoted, String field) {
          int start = 0;
          int end = field.length();
          while (!quoted && start < end && Names.isPadding(field.charAt(start))) {
            start++;
          }
          while (!quoted && start < end && Names.isPadding(field.charAt(end - 1))) {
            end--;
          }
          return field.substring(start, end);
        }
      };

  /** With single quotes, if this header's names are in those. */
  Dialect quotingAs(List<String> header) {
    return header.stream().anyMatch(name -> name.matches("'.+'"))
        ? new Dialect(separator, '\'')
        : this;
  }

  CsvReader<CsvRecord> parse(Reader text) {
    return CsvReader.builder()
        .fieldSeparator(separator)
        .quoteCharacter(quote)
        .trimWhitespacesAroundQuotes(true)
        .allowUnclosedQuote(false)
        .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
        .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
        .build(CsvRecordHandler.of(handler -> handler.fieldModifier(UNPAD)), text);
  }

  /** The fields of the text's first record, or none if it is malformed. */
  List<String> firstFieldsOf(String text) {
    try {
      return parse(new StringReader(text)).stream()
          .findFirst()
          .map(CsvRecord::getFields)
          .orElse(List.of());
    } catch (CsvParseException malformed) {
      return List.of();
    }
  }
}
