# Open: atomic push borrows site branch
