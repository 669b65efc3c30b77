# Open: unpaired surrogate
