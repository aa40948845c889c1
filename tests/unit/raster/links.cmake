set(links packed synth)
