using System;
using System.Runtime.InteropServices;

/// <summary>The tutorial's game, as its native library exports it. The structs mirror the Rust ones.</summary>
public static class Puck
{
    /// <summary>The size leaves room for the surroundings and the events, which this sample does not read.</summary>
    [StructLayout(LayoutKind.Sequential, Size = 176)]
    public struct State
    {
        public int X, Z, VelocityX, VelocityZ;
    }

    [StructLayout(LayoutKind.Sequential)]
    public struct Input
    {
        public byte Direction, Thrust;
    }

    [DllImport("surefoot")]
    static extern IntPtr puck_game();

    public static Surefoot.Client<State, Input> Connect(string token, string[] views)
    {
        using (var game = Surefoot.Game.FromExport(puck_game()))
            return new Surefoot.Client<State, Input>(game, token, views);
    }
}
