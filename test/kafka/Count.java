import java.io.FileReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Properties;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.kstream.Grouped;
import org.apache.kafka.streams.kstream.Materialized;

/** Counts the topic "scans" by value, into "counts", until its input ends. Like a new pod, each run starts with an empty disk. */
public class Count {
    public static void main(String[] args) throws Exception {
        Properties p = new Properties();
        p.load(new FileReader(args[1]));
        p.put("bootstrap.servers", args[0]);
        p.put("application.id", "count");
        p.put("state.dir", Files.createTempDirectory(Path.of("."), "state").toString());
        p.put("commit.interval.ms", "500");
        p.put("repartition.purge.interval.ms", "1000");
        p.put("consumer.session.timeout.ms", "20000");
        p.put("default.key.serde", Serdes.StringSerde.class);
        p.put("default.value.serde", Serdes.StringSerde.class);
        StreamsBuilder builder = new StreamsBuilder();
        builder.<String, String>stream("scans").groupBy((key, value) -> value, Grouped.as("values")).count(Materialized.as("n"))
            .toStream().mapValues(n -> n.toString()).to("counts");
        KafkaStreams streams = new KafkaStreams(builder.build(), p);
        streams.start();
        System.in.readAllBytes();
        streams.close();
    }
}
