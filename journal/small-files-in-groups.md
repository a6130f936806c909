# Small files in groups
