"""Records what clients send and get back while nodes fail, and checks it. See README.md."""
