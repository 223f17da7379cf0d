// An idempotent producer that makes one send() for each line of its input, without waiting for the last: BROKERS TOKEN TOPIC
// A line is a JSON list of messages. Each is answered by a line with its number and its error, if any.
const { Kafka, logLevel } = require("kafkajs");

async function main([brokers, password, topic]) {
  const sasl = password ? { mechanism: "plain", username: "any", password } : undefined;
  const kafka = new Kafka({ brokers: brokers.split(","), sasl, logLevel: logLevel.NOTHING });
  const producer = kafka.producer({ idempotent: true });
  await producer.connect();
  let sends = 0;
  require("readline").createInterface({ input: process.stdin }).on("line", (line) => {
    const number = sends++;
    producer.send({ topic, messages: JSON.parse(line) }).then(() => console.log(number, ""), (error) => console.log(number, error.message));
  });
}

main(process.argv.slice(2));
