# Counting beside check-ins
