# Open: push lost after redirect
