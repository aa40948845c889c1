add_layer(measuring metrics label table)
