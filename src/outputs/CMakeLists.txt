add_layer(outputs census raster)
