"""A black-box check of Tidewater's promises, written from its manual alone."""
