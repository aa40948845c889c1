add_layer(measuring outlines label table)
