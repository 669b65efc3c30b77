# Open: redirect outlives branch
