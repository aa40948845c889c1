add_layer(index label metrics)
