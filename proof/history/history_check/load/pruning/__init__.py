"""The load of the tables that lose rows and columns. They stand apart, so that no other check needs an exception."""
