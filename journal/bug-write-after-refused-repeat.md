# Open: write after refused repeat
