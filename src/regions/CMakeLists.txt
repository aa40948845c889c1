add_layer(regions index)
