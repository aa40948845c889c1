# bounded-queues
