add_layer(chips graph)
