# Open: option refuses part of push
