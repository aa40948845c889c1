# cold-caches
