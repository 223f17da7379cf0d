# Serving Kafka consumers from the table
