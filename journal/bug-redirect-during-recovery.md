# Open: redirect during recovery
