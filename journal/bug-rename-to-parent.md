# Open: rename to parent
