add_layer(merge grid)
