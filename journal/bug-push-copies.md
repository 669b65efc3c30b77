# Open: push copies
