add_layer(sandbox base net)
