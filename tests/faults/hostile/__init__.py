"""A user who tries to take the cluster from the others, with one analyst's token."""
