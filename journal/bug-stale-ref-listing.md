# Open: stale ref listing
