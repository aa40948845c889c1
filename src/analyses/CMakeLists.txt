add_layer(analyses exec paint raster synth)
