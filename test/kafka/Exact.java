import java.io.*;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.Future;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.*;

/**
 * Sends or reads records of any bytes: Exact send|read TOPIC SETTING=VALUE...
 * A record is a line: PARTITION TIMESTAMP KEY VALUE, and a key and a value for each header. Bytes are "null", or "x" and their hex digits.
 */
public class Exact {
    public static void main(String[] args) throws Exception {
        Properties settings = new Properties();
        for (String setting : Arrays.copyOfRange(args, 2, args.length)) {
            settings.put(setting.split("=", 2)[0], setting.split("=", 2)[1]);
        }
        if (args[0].equals("send")) {
            send(args[1], settings);
        } else {
            read(args[1], settings);
        }
    }

    static byte[] bytes(String word) {
        return word.equals("null") ? null : HexFormat.of().parseHex(word.substring(1));
    }

    static String word(byte[] bytes) {
        return bytes == null ? "null" : "x" + HexFormat.of().formatHex(bytes);
    }

    /** Prints each input record's offset. */
    static void send(String topic, Properties settings) throws Exception {
        var answers = new ArrayList<Future<RecordMetadata>>();
        try (var producer = new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer())) {
            for (String line : new BufferedReader(new InputStreamReader(System.in)).lines().toList()) {
                String[] words = line.split(" ");
                var record = new ProducerRecord<>(topic, Integer.valueOf(words[0]), Long.valueOf(words[1]), bytes(words[2]), bytes(words[3]));
                for (int i = 4; i < words.length; i += 2) {
                    record.headers().add(new String(bytes(words[i]), StandardCharsets.UTF_8), bytes(words[i + 1]));
                }
                answers.add(producer.send(record));
            }
        }
        for (var answer : answers) {
            System.out.println(answer.get().offset());
        }
    }

    /** Prints all of the topic's records, each after its offset. */
    static void read(String topic, Properties settings) {
        try (var consumer = new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
            var partitions = consumer.partitionsFor(topic).stream().map(p -> new TopicPartition(topic, p.partition())).toList();
            consumer.assign(partitions);
            consumer.seekToBeginning(partitions);
            for (var ends = consumer.endOffsets(partitions); partitions.stream().anyMatch(p -> consumer.position(p) < ends.get(p)); ) {
                for (var r : consumer.poll(Duration.ofMillis(200))) {
                    var line = new StringJoiner(" ").add(r.offset() + " " + r.partition() + " " + r.timestamp()).add(word(r.key())).add(word(r.value()));
                    r.headers().forEach(h -> line.add(word(h.key().getBytes(StandardCharsets.UTF_8))).add(word(h.value())));
                    System.out.println(line);
                }
            }
        }
    }
}
