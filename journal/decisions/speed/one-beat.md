# All logs write on one beat, and sockets are read just before it
