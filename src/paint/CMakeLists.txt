add_layer(paint outputs)
