// Sends each line of its input with kafkajs, a hundred at a time: send.js BROKER TOPIC TOKEN [idempotent]
const { Kafka } = require("kafkajs");

async function main([broker, topic, password, idempotent]) {
  const kafka = new Kafka({ brokers: [broker], sasl: { mechanism: "plain", username: "any", password } });
  const producer = kafka.producer(idempotent ? { idempotent: true } : {});
  await producer.connect();
  const messages = require("fs").readFileSync(0, "utf8").trim().split("\n").map((value) => ({ value }));
  while (messages.length > 0) {
    await producer.send({ topic, messages: messages.splice(0, 100) });
  }
  await producer.disconnect();
}

main(process.argv.slice(2));
