add_layer(regions index net store)
