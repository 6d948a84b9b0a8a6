"""Starts a real deployment, does it harm under load, and records what its clients send and get back."""
