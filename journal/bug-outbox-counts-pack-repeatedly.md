# Open: outbox counts pack repeatedly
