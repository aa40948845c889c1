add_layer(exec census)
