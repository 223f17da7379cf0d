import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.OffsetDateTime;
import java.util.*;
import org.apache.iceberg.*;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.data.parquet.GenericParquetWriter;
import org.apache.iceberg.io.DataWriter;
import org.apache.iceberg.parquet.Parquet;

/** The back half of a batching server, as serve() in system.py is. Its arguments are the catalog's properties, as KEY=VALUE. */
public class IcebergCommitter {
  static final ObjectMapper JSON = new ObjectMapper();
  static final int FILE_BYTES = 4 << 20; // of NDJSON: a larger batch is written as several files, side by side
  static final String SAMPLE = """
      {"parcel":"","scanned_at":"2030-01-01T00:00:00.000001Z","depot":1,"event":"","postcode":null,"weight_kg":1.1,"order_id":1,"fragile":true}
      """;

  @SuppressWarnings("deprecation")
  public static void main(String[] args) throws IOException {
    Map<String, String> properties = new HashMap<>();
    for (String arg : args) properties.put(arg.split("=")[0], arg.split("=", 2)[1]);
    Table table = CatalogUtil.buildIcebergCatalog("iceberg", properties, null).loadTable(TableIdentifier.of("freight", "scans"));
    byte[] sample = SAMPLE.repeat(20_000).getBytes();
    write(table, sample, 0, sample.length); // never committed: it warms up the standby's JVM
    DataInputStream in = new DataInputStream(System.in);
    for (String size; tell('?') && (size = in.readLine()) != null; tell('.')) {
      byte[] rows = new byte[Integer.parseInt(size)];
      in.readFully(rows);
      List<int[]> ranges = new ArrayList<>();
      for (int from = 0, to; from < rows.length; from = to) {
        for (to = Math.min(from + FILE_BYTES, rows.length); rows[to - 1] != '\n'; ) to++;
        ranges.add(new int[] {from, to});
      }
      AppendFiles append = table.newAppend();
      ranges.parallelStream().map(range -> write(table, rows, range[0], range[1])).toList().forEach(append::appendFile);
      append.commit();
    }
  }

  static boolean tell(char what) {
    System.out.print(what);
    return !System.out.checkError(); // which flushes
  }

  static DataFile write(Table table, byte[] rows, int from, int to) {
    try {
      DataWriter<GenericRecord> writer =
          Parquet.writeData(table.io().newOutputFile(table.locationProvider().newDataLocation(UUID.randomUUID() + ".parquet")))
              .forTable(table).createWriterFunc(GenericParquetWriter::create).overwrite().build();
      GenericRecord record = GenericRecord.create(table.schema());
      for (Iterator<JsonNode> lines = JSON.readerFor(JsonNode.class).readValues(rows, from, to - from); lines.hasNext(); ) {
        JsonNode row = lines.next();
        record.set(0, row.get("parcel").textValue());
        record.set(1, OffsetDateTime.parse(row.get("scanned_at").textValue()));
        record.set(2, row.get("depot").intValue());
        record.set(3, row.get("event").textValue());
        record.set(4, row.get("postcode").textValue());
        record.set(5, row.get("weight_kg").doubleValue());
        record.set(6, row.get("order_id").longValue());
        record.set(7, row.get("fragile").booleanValue());
        writer.write(record);
      }
      writer.close();
      return writer.toDataFile();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
