add_layer(outlines metrics)
