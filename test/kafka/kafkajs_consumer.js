// Prints a topic's records as reader.py does: kafkajs_consumer.js BROKER TOPIC TOKEN
const { Kafka, logLevel } = require("kafkajs");

async function main([broker, topic, password]) {
  const kafka = new Kafka({ brokers: [broker], sasl: { mechanism: "plain", username: "any", password }, logLevel: logLevel.ERROR });
  const consumer = kafka.consumer({ groupId: topic });
  await consumer.connect();
  await consumer.subscribe({ topic, fromBeginning: true });
  await consumer.run({
    eachMessage: async ({ partition, message: m }) =>
      console.log(`${partition} ${m.offset} ${m.timestamp} ${m.key ?? ""} ${m.value} ${Object.entries(m.headers).map((h) => h.join("="))}`),
  });
}

main(process.argv.slice(2));
