using System;
using System.Runtime.InteropServices;

/// <summary>The tutorial's game, as its native library exports it. The structs mirror the Rust ones.</summary>
public static class Puck
{
    /// <summary>The size leaves room for the later fields, which this sample does not read.</summary>
    [StructLayout(LayoutKind.Sequential, Size = 204)]
    public struct State
    {
        public int X, Z, VelocityX, VelocityZ;
    }

    [StructLayout(LayoutKind.Sequential)]
    public struct Input
    {
        public byte Direction, Thrust;
        /// <summary>A shot, unless all are zero: where it is aimed, and the low bits of its target's <c>Tick</c>.</summary>
        public short ShotXCm, ShotZCm, ShotDrawn;
    }

    [DllImport("surefoot")]
    static extern IntPtr puck_game();

    public static Surefoot.Client<State, Input> Connect(string token, string[] views)
    {
        using (var game = Surefoot.Game.FromExport(puck_game()))
            return new Surefoot.Client<State, Input>(game, token, views);
    }
}
