import com.google.protobuf.*;
import java.io.*;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.*;
import org.apache.avro.generic.*;
import org.apache.avro.io.*;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.serialization.*;

/** Java's clients, driven by clients.py: Client MODE TOPIC SETTING=VALUE... */
public class Client {
    public static void main(String[] args) throws Exception {
        Properties settings = new Properties();
        for (String setting : Arrays.copyOfRange(args, 2, args.length)) {
            settings.put(setting.split("=", 2)[0], setting.split("=", 2)[1]);
        }
        switch (args[0]) {
            case "produce" -> produce(args[1], settings);
            case "avro", "protobuf" -> sendFramed(args[1], settings, args[0].equals("avro"));
            case "keyed" -> sendKeyed(args[1], settings);
            case "flood" -> flood(args[1], settings);
            default -> consume(args[1], settings);
        }
    }

    static KafkaProducer<byte[], byte[]> producer(Properties settings) {
        return new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer());
    }

    /** Reads a schema's id and the schema, and sends each further line in a registry's frame. Avro is given as JSON, and Protobuf in its text format. */
    static void sendFramed(String topic, Properties settings, boolean avro) throws Exception {
        var lines = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
        byte[] frame = java.nio.ByteBuffer.allocate(5).putInt(1, Integer.parseInt(lines.readLine())).array();
        String schema = lines.readLine();
        try (var producer = producer(settings)) {
            for (String line; (line = lines.readLine()) != null; ) {
                var value = new ByteArrayOutputStream();
                value.write(frame);
                if (avro) {
                    var type = new org.apache.avro.Schema.Parser().parse(schema);
                    Object record = new GenericDatumReader<>(type).read(null, DecoderFactory.get().jsonDecoder(type, line));
                    new GenericDatumWriter<>(type).write(record, EncoderFactory.get().directBinaryEncoder(value, null));
                } else {
                    var file = DescriptorProtos.FileDescriptorProto.parseFrom(Base64.getDecoder().decode(schema));
                    var imports = new Descriptors.FileDescriptor[] {TimestampProto.getDescriptor()};
                    var message = DynamicMessage.newBuilder(Descriptors.FileDescriptor.buildFrom(file, imports, true).getMessageTypes().get(0));
                    TextFormat.merge(line, message);
                    value.write(0); // the file's first message
                    message.build().writeTo(value);
                }
                producer.send(new ProducerRecord<>(topic, 0, null, value.toByteArray())).get();
            }
        }
    }

    /** Sends each input line "PARTITION VALUE", and prints "NUMBER ERROR" when it is answered. */
    static void produce(String topic, Properties settings) throws IOException {
        try (var producer = producer(settings)) {
            var lines = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
            System.out.println("started");
            int count = 0;
            for (String line; (line = lines.readLine()) != null; ) {
                String[] parts = line.split(" ", 2);
                int number = count++;
                var record = new ProducerRecord<byte[], byte[]>(topic, Integer.valueOf(parts[0]), null, parts[1].getBytes(StandardCharsets.UTF_8));
                producer.send(record, (where, error) -> System.out.println(number + " " + (error == null ? "" : error)));
            }
        }
    }

    /** Sends as many records as the input says, as test_kafka_columns.py describes them, and prints each one's number and partition. */
    static void sendKeyed(String topic, Properties settings) {
        try (var producer = producer(settings)) {
            for (int n = 0, count = new Scanner(System.in).nextInt(); n < count; n++) {
                int number = n;
                var record = new ProducerRecord<>(topic, null, 1_800_000_000_000L - 7 * n, n % 5 == 0 ? null : ("key-" + n).getBytes(),
                    (n % 10 == 3 ? "bad " + n : "{\"n\":" + n + "}").getBytes());
                if (n % 2 == 0) {
                    record.headers().add("trace", ("t" + n).getBytes()).add("trace", null);
                }
                producer.send(record, (where, error) -> System.out.println(number + " " + (error == null ? where.partition() : error)));
            }
        }
    }

    /** Sends the benchmark's kind of row as fast as it can, and prints how many, and how many a second. */
    static void flood(String topic, Properties settings) {
        long count = 0, began;
        var random = new Random(1);
        try (var producer = producer(settings)) {
            producer.partitionsFor(topic);
            for (began = System.nanoTime(); System.nanoTime() - began < 15e9; count++) {
                String row = "{\"parcel\":\"HG" + Long.toString(random.nextLong() >>> 1, 32) + "\",\"scanned_at\":\"2026-01-01T10:00:00."
                    + (100000 + random.nextInt(900000)) + "Z\",\"depot\":" + random.nextInt(30000) + ",\"event\":\"arrived\",\"postcode\":\"AB1 2CD\""
                    + ",\"weight_kg\":" + random.nextInt(30000) / 1000.0 + ",\"order_id\":" + (random.nextLong() >>> 20) + ",\"fragile\":false}";
                producer.send(new ProducerRecord<>(topic, row.getBytes(StandardCharsets.UTF_8)));
            }
        }
        System.out.println(count + " " + Math.round(count * 1e9 / (System.nanoTime() - began)));
    }

    /** Prints records as reader.py does. */
    static void consume(String topic, Properties settings) {
        try (var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
            for (consumer.subscribe(List.of(topic)); ; ) {
                for (var r : consumer.poll(Duration.ofSeconds(20))) {
                    var headers = new StringJoiner(",");
                    r.headers().forEach(h -> headers.add(h.key() + "=" + new String(h.value())));
                    System.out.printf("%d %d %d %s %s %s%n", r.partition(), r.offset(), r.timestamp(), Objects.toString(r.key(), ""), r.value(), headers);
                }
            }
        }
    }
}
