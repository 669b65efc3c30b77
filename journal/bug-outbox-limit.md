# Open: outbox limit
