# The eighth check of the promises: what is remembered, and the two-step proof
