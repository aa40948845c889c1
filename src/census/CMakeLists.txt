add_layer(census packed regions raster reference measuring)
