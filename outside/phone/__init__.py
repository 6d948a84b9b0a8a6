"""A phone written from docs/protocol.md alone. Section numbers in these files are that page's."""
