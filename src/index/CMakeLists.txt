add_layer(index chips store)
