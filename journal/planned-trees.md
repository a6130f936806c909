# Planned trees

When many machines ask together for a warm release, the coordinator arranges them in two trees, and the mesh takes over at trouble.
