add_layer(regions graph)
