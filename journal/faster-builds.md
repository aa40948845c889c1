# Faster builds
