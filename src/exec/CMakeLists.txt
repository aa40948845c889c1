add_layer(exec outputs)
