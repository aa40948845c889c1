add_layer(table grid)
