add_layer(edits regions)
