# Open: relayed push times out
